use superblock_chain::{GENESIS_LEVEL, Hash};

use crate::create_consensus;

fn create_hash(puzzle_value: u128) -> Hash {
    let mut bytes = [0xff; 32];
    bytes[..16].copy_from_slice(&puzzle_value.to_be_bytes());
    Hash(bytes)
}

#[test]
fn the_target_is_exact() {
    for difficulty in [2, 3, 16, 1_000_003, 1 << 87] {
        let target = u128::MAX / difficulty;
        assert!(create_hash(target).meets_difficulty(difficulty));
        assert!(!create_hash(target + 1).meets_difficulty(difficulty));
    }
}

#[test]
fn levels_change_exactly_at_the_boundary_hashes() {
    for minimum_difficulty in [1, 2, 3, 1_000_003, 1 << 60] {
        let consensus = create_consensus(minimum_difficulty, minimum_difficulty, 288);
        for level in 1..60 {
            let level_work = consensus.compute_level_work(level);
            assert_eq!(level_work, minimum_difficulty << level);
            let boundary = u128::MAX / level_work;
            assert_eq!(consensus.compute_level(&create_hash(boundary)), level);
            assert_eq!(consensus.compute_level(&create_hash(boundary + 1)), level - 1);
        }
        assert_eq!(consensus.compute_level(&create_hash(u128::MAX)), 0);
        assert_eq!(consensus.compute_level(&create_hash(0)), 128);
        assert_eq!(consensus.compute_level(&consensus.genesis().hash), GENESIS_LEVEL);
        assert_eq!(consensus.compute_level_work(GENESIS_LEVEL), u128::MAX);
    }
}

#[test]
fn hashes_parse_in_either_case() {
    let hash = create_hash(0xabcdef);
    assert_eq!(hash.to_string().parse(), Ok(hash));
    assert_eq!(hash.to_string().to_uppercase().parse(), Ok(hash));
    assert_eq!(format!("{hash:.4}"), "0000");
    assert!("abcd".parse::<Hash>().unwrap_err().to_string().contains("64 hexadecimal digits"));
}

#[test]
fn hashes_are_hexadecimal_in_text_and_raw_in_binary_formats() {
    let (hash, digits) = (Hash([0xab; 32]), "ab".repeat(32));
    assert_eq!(format!("{hash:?}"), digits);
    assert_eq!(serde_json::to_value(hash).unwrap(), digits);
    assert_eq!(serde_json::from_value::<Hash>(digits.into()).unwrap(), hash);
    assert_eq!(postcard::to_stdvec(&hash).unwrap(), hash.0);
    assert_eq!(postcard::from_bytes(&hash.0), Ok(hash));
    assert_eq!(postcard::from_bytes::<Hash>(&hash.0[1..]), Err(postcard::Error::DeserializeUnexpectedEnd));
}
