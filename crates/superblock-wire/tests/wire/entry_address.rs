use superblock_chain::Hash;
use superblock_wire::{EntryAddress, KeyPair, PeerAddress, PeerList, Roles, SignedPeerList};

fn format_address(endpoint: &str) -> String {
    let key_pair = KeyPair::generate();
    format!("{}{}@{endpoint}", key_pair.public_key(), key_pair.signing_key())
}

#[test]
fn an_address_has_one_canonical_form() {
    for (endpoint, expected_endpoint, expected_port) in [
        ("a.example:7400", "a.example:7400", 7400),
        ("wss://a.example/path", "wss://a.example/path", 443),
        ("WSS://A.example:443/", "wss://a.example", 443),
        ("ws://a.example?Key=1@2", "ws://a.example/?Key=1@2", 80),
        ("ws://127.0.0.1:443", "ws://127.0.0.1:443", 443),
        ("wss://[::1]/a", "wss://[::1]/a", 443),
        ("wss://[::1]:8443", "wss://[::1]:8443", 8443),
    ] {
        let address: EntryAddress = format_address(endpoint).parse().unwrap();
        assert_eq!((&*address.format_endpoint(), address.node.port), (expected_endpoint, expected_port));
        assert_eq!(address.as_direct_address().is_none(), endpoint.contains("://"));
        assert_eq!(address.to_string().parse(), Ok(address));
    }
}

#[test]
fn an_invalid_url_has_an_error_that_names_the_cause() {
    for (endpoint, expected_text) in [
        ("https://a.example", "scheme ws or wss"),
        ("wss://user@a.example", "no user name"),
        ("wss://a.example/#top", "no fragment"),
        ("wss://a.example/\u{e9}", "invalid URL"),
        ("wss://a.example/a b", "invalid URL"),
        ("wss://", "invalid URL"),
        ("wss://a.example:0", "invalid port"),
        ("wss://a.example:65536/a", "invalid port"),
        ("wss://10.1/a", "invalid host"),
    ] {
        let message = format_address(endpoint).parse::<EntryAddress>().unwrap_err().to_string();
        assert!(message.contains(expected_text), "{endpoint}: {message}");
    }
    let message = format_address("ws://a.example:80").parse::<PeerAddress>().unwrap_err().to_string();
    assert!(message.contains("only an entry"), "{message}");
}

#[test]
fn a_list_commits_to_its_urls_and_has_none_in_the_form_for_release_0_4() {
    let (publisher, genesis_hash) = (KeyPair::generate(), Hash::default());
    let entries =
        ["wss://a.example/path", "b.example:7400"].map(|text| format_address(text).parse().unwrap());
    let roles = Roles { entries: entries.to_vec(), ..Roles::default() };
    assert_eq!(roles.list_direct_entries(), [entries[1].node.clone()]);
    let list = PeerList { version: 1, peers: vec![format_address("c.example:1").parse().unwrap()], roles };
    let signed = list.clone().sign(genesis_hash, &publisher).unwrap();
    assert_eq!(signed.verify(&genesis_hash, &publisher.signing_key()), Ok(list));
    let text = String::from_utf8(signed.to_toml()).unwrap();
    for (old_text, new_text) in [("/path", "/other"), ("wss:", "ws:")] {
        assert!(SignedPeerList::parse(text.replace(old_text, new_text).as_bytes()).is_err());
    }
    assert!(!String::from_utf8(signed.remove_roles().to_toml()).unwrap().contains("a.example"));
}
