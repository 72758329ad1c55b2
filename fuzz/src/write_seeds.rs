//! Writes the seeds to `corpus/TARGET/` in the current directory.

use std::fs;

// Supplies the coverage hooks when `cargo fuzz` builds this program.
use libfuzzer_sys as _;

fn main() {
    let mut index = 0;
    superblock_fuzz::seeds::generate_seeds(&mut |target, bytes| {
        index += 1;
        fs::create_dir_all(format!("corpus/{target}")).unwrap();
        fs::write(format!("corpus/{target}/seed-{index}"), bytes).unwrap();
    });
}
