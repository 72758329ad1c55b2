#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| superblock_fuzz::messages::check_datagram(bytes));
