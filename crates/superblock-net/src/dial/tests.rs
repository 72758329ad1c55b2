use std::{
    cell::RefCell,
    collections::BTreeSet,
    future::pending,
    sync::{
        Arc, Barrier,
        atomic::{AtomicUsize, Ordering},
    },
};

use futures_util::FutureExt;
use tokio::time::Instant;

use super::*;

fn parse_addresses(texts: &[&str]) -> Vec<IpAddr> {
    texts.iter().map(|text| text.parse().unwrap()).collect()
}

fn create_resolver(answers: &[&str]) -> Resolver {
    let addresses = parse_addresses(answers);
    Arc::new(move |_| Ok(addresses.clone()))
}

#[tokio::test(start_paused = true)]
async fn dead_address_costs_one_delay_and_a_refusing_one_nothing() {
    const DEAD: u16 = 1;
    const REFUSING: u16 = 2;
    const LIVE: u16 = 3;
    let cases: [(&[u16], &[u128], Option<bool>); 5] = [
        (&[LIVE, DEAD], &[0], Some(true)),
        (&[DEAD, LIVE], &[0, 300], Some(true)),
        (&[REFUSING, LIVE], &[0, 0], Some(true)),
        (&[REFUSING], &[0], Some(false)),
        (&[DEAD], &[0, 300], None),
    ];
    for (ports, expected_start_times, expected_success) in cases {
        let addresses: Vec<_> = ports.iter().map(|port| (Ipv4Addr::LOCALHOST, *port).into()).collect();
        let (start_times, start) = (RefCell::new(Vec::new()), Instant::now());
        let race = race_attempts(&addresses, async |address| {
            start_times.borrow_mut().push(start.elapsed().as_millis());
            match address.port() {
                DEAD => pending().await,
                REFUSING => Err(io::ErrorKind::ConnectionRefused.into()),
                _ => Ok(()),
            }
        });
        let result = timeout(Duration::from_secs(60), race).await;
        assert_eq!(result.ok().map(|result| result.is_ok()), expected_success, "{ports:?}");
        assert_eq!(*start_times.borrow(), expected_start_times, "{ports:?}");
    }
}

#[test]
fn families_alternate_and_each_address_of_the_first_family_can_lead() {
    let addresses = parse_addresses(&["2001:db8::1", "2001:db8::2", "2001:db8::1", "192.0.2.1"]);
    let mut leaders = BTreeSet::new();
    for _ in 0..64 {
        let ordered = order_addresses(addresses.clone());
        assert_eq!(ordered.iter().map(IpAddr::is_ipv4).collect::<Vec<_>>(), [false, true, false]);
        leaders.insert(ordered[0]);
    }
    assert_eq!(leaders.len(), 2);
}

/// The examples of RFC 6052, section 2.4.
#[tokio::test]
async fn nat64_prefix_of_every_length_is_discovered() {
    for (answer, expected) in [
        ("2001:db8:c000:aa::", "2001:db8:c000:221::"),
        ("2001:db8:1c0:0:aa::", "2001:db8:1c0:2:21::"),
        ("2001:db8:122:c000:0:aa00::", "2001:db8:122:c000:2:2100::"),
        ("2001:db8:122:3c0:0:ab::", "2001:db8:122:3c0:0:221::"),
        ("2001:db8:122:344:c0:0:aa00:0", "2001:db8:122:344:c0:2:2100:0"),
        ("64:ff9b::192.0.0.171", "64:ff9b::192.0.2.33"),
    ] {
        let prefix = nat64::discover_prefix(&create_resolver(&["192.0.0.170", answer])).await.unwrap();
        assert_eq!([prefix.translate_address([192, 0, 2, 33].into())], parse_addresses(&[expected])[..]);
    }
    assert!(nat64::discover_prefix(&create_resolver(&["192.0.0.170", "2001:db8::1"])).await.is_none());
}

#[tokio::test]
async fn abandoned_lookups_of_one_name_share_one_thread() {
    let (call_count, barrier) = (Arc::new(AtomicUsize::new(0)), Arc::new(Barrier::new(2)));
    let shared = (call_count.clone(), barrier.clone());
    let resolver: Resolver = Arc::new(move |_| {
        shared.0.fetch_add(1, Ordering::Relaxed);
        shared.1.wait();
        Ok(Vec::new())
    });
    let host = Host::Name("dead.test".to_owned());
    for _ in 0..100 {
        assert!(resolve_host(&resolver, &host, 1).now_or_never().is_none());
    }
    let (result, _) = tokio::join!(biased; resolve_host(&resolver, &host, 1), async { barrier.wait() });
    assert_eq!(result.unwrap_err().to_string(), "cannot resolve dead.test: it has no address");
    assert_eq!(call_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn invalidated_lookups_are_shared_only_at_the_limit_per_name() {
    let (call_count, gate) = (Arc::new(AtomicUsize::new(0)), Arc::new(std::sync::RwLock::new(())));
    let shared = (call_count.clone(), gate.clone());
    let resolver: Resolver = Arc::new(move |_| {
        shared.0.fetch_add(1, Ordering::Relaxed);
        drop(shared.1.read());
        Ok(Vec::new())
    });
    let (host, other_resolver) = ("dead.test".parse().unwrap(), create_resolver(&[]));
    for (invalidated_resolver, invalidation_count, expected_count) in
        [(&other_resolver, 3, 1), (&resolver, 3, 3), (&resolver, 20, lookup::MAXIMUM_LOOKUPS_PER_NAME)]
    {
        let mut lookups = Vec::new();
        {
            let _guard = gate.write().unwrap();
            for index in 0..2 * invalidation_count {
                if index % 2 == 0 {
                    invalidate_lookups(invalidated_resolver);
                }
                let mut lookup = Box::pin(resolve_host(&resolver, &host, 1));
                assert!(lookup.as_mut().now_or_never().is_none());
                lookups.push(lookup);
            }
        }
        futures_util::future::join_all(lookups).await;
        assert_eq!(call_count.swap(0, Ordering::Relaxed), expected_count);
    }
}

#[test]
fn a_connect_without_a_free_port_is_resource_exhaustion() {
    let error =
        classify_connect_error(io::ErrorKind::AddrNotAvailable.into(), (Ipv4Addr::LOCALHOST, 1).into());
    assert!(is_resource_exhaustion(&error), "{error:?}");
}

#[test]
fn each_name_but_localhost_becomes_absolute() {
    let names = ["node.example", "node.example.", "node1", "localhost"];
    assert_eq!(
        names.map(lookup::to_absolute_name),
        ["node.example.", "node.example.", "node1.", "localhost"]
    );
    assert!(get_absolute_resolver()("localhost").unwrap().iter().all(IpAddr::is_loopback));
}
