#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| superblock_fuzz::monitors::check_complaint(bytes));
