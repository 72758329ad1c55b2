//! Revalidates the nodes' data directories.

use std::{path::Path, sync::Arc};

use superblock_chain::ChainView;
use superblock_store::StoreView;
use superblock_wire::PublicKey;

use crate::recording::{DiskRecord, Record, get_unix_micros};

/// Validates the history that several directories share once, and compares its bytes afterwards.
#[derive(Default)]
pub struct DiskInspector {
    /// The first chain that had no defect.
    verified: Option<Arc<StoreView>>,
}

impl DiskInspector {
    /// Revalidates the whole chain in the data `directory` of `node`, which may be running.
    pub fn inspect_disk(&mut self, node: PublicKey, directory: &Path) -> Record {
        let time_us = get_unix_micros();
        let (tip, defects) = match StoreView::open(directory) {
            Ok(view) => (view.read_tip().ok().map(|tip| tip.to_reference()), self.list_defects(view)),
            Err(error) => (None, vec![error.to_string()]),
        };
        Record::Disk(DiskRecord { time_us, node, tip, defects })
    }

    fn list_defects(&mut self, view: Arc<StoreView>) -> Vec<String> {
        let verification = match &self.verified {
            Some(verified) => view.verify_chain_after(verified),
            None => view.verify_chain(|_| {}),
        };
        if verification.defects.is_empty() {
            self.verified.get_or_insert(view);
        }
        verification.defects.iter().map(|defect| format!("{}: {}", defect.file_name, defect.cause)).collect()
    }
}
