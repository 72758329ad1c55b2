//! The description of a damaged file.

use serde::Serialize;

use crate::segment::Segment;

/// The first defect of one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Defect {
    /// A segment, an index file, or the log for the tail.
    pub file_name: String,
    /// The height of the file's first block.
    pub first_height: u64,
    /// The height of the file's last block.
    pub last_height: u64,
    /// What is wrong.
    pub cause: String,
}

impl Defect {
    pub(crate) fn from_segment(Segment { descriptor, .. }: &Segment, cause: String) -> Self {
        let (first_height, last_height) = (descriptor.first_height, descriptor.end_height - 1);
        Self { file_name: descriptor.format_file_name(), first_height, last_height, cause }
    }
}
