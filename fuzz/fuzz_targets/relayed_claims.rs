#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| superblock_fuzz::relay::check_relayed_claims(bytes));
