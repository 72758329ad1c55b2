#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| superblock_fuzz::verifiers::check_update(bytes));
