#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| superblock_fuzz::files::check_peer_list(bytes));
