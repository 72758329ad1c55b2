//! Segment files that the log does not name, such as those of a backup from before a merge.

use std::ops::Range;

use super::{Descriptor, MAXIMUM_BLOCK_COUNT, Segment, layout::parse_file_name};
use crate::directory::Directory;

impl Segment {
    /// Maps the file `name` if it has a block at one of `heights`. Only its blocks are readable, not its
    /// indexes, and they can be of any branch.
    pub(crate) fn open_unlisted(directory: &dyn Directory, name: &str, heights: &Range<u64>) -> Option<Self> {
        let (first_height, id) = parse_file_name(name).filter(|(height, _)| *height < heights.end)?;
        let descriptor = Descriptor { id, first_height, ..Descriptor::default() };
        let mut segment = Self::open_file(directory, name, descriptor).ok()?;
        // The payloads follow the last record, and have no record's checksum.
        let (mut end_height, mut upper_bound) = (first_height, first_height + MAXIMUM_BLOCK_COUNT);
        while end_height < upper_bound {
            let height = end_height.midpoint(upper_bound);
            match segment.read_record(height) {
                Ok(_) => end_height = height + 1,
                Err(_) => upper_bound = height,
            }
        }
        let payloads_offset = descriptor.get_record_offset(end_height);
        segment.descriptor = Descriptor { end_height, payloads_offset, ..descriptor };
        (end_height > heights.start.max(first_height)).then_some(segment)
    }
}
