//! The causes that an app shows, the strict timeout, and a network that is given as bytes.

use std::{future::pending, io, sync::Arc, time::Duration};

use superblock_client::{Client, ClientOptions, Dialer, NetworkFailure, SendStatus, Stream, UndecidedReason};
use tokio::{io::AsyncWriteExt, sync::mpsc, time::Instant};

use crate::support::*;

fn build_failing_dialer(kind: io::ErrorKind) -> Dialer {
    Arc::new(move |_| Box::pin(async move { Err(kind.into()) }))
}

fn build_portal_dialer() -> Dialer {
    Arc::new(|_| {
        Box::pin(async {
            let (stream, mut portal_stream) = tokio::io::duplex(1024);
            portal_stream.write_all(b"HTTP/1.1 302 Found\r\nLocation: /login\r\n\r\n").await?;
            tokio::spawn(async move { tokio::io::copy(&mut portal_stream, &mut tokio::io::sink()).await });
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    })
}

#[tokio::test(start_paused = true)]
async fn each_failure_of_the_network_has_its_own_cause() {
    let network = TestNetwork::new(8);
    network.set_behavior(|_| Reaction::Disconnect);
    let failing_peers = network.build_tcp_options().environment.dialer.unwrap();
    let silence: Dialer = Arc::new(|_| Box::pin(pending()));
    use NetworkFailure::*;
    use io::ErrorKind::*;
    // The dialer replaces the proxy, so its address is never contacted.
    for (index, (dialer, has_proxy, expected)) in [
        (build_failing_dialer(NetworkUnreachable), false, Some(NoNetwork)),
        (silence.clone(), false, Some(NoNetwork)),
        (build_portal_dialer(), false, Some(CaptivePortal)),
        (build_failing_dialer(ConnectionRefused), true, Some(ProxyUnreachable)),
        (silence, true, Some(ProxyUnreachable)),
        (build_failing_dialer(HostUnreachable), true, None),
        (build_failing_dialer(ConnectionRefused), false, None),
        (failing_peers, false, None),
    ]
    .into_iter()
    .enumerate()
    {
        let mut options = network.build_tcp_options();
        options.environment.dialer = Some(dialer);
        options.environment.socks5_proxy = has_proxy.then(|| ([127, 0, 0, 1], 1).into());
        let client = network.open_with_options(options);
        let report = client.sync(TIMEOUT).await.unwrap();
        assert_eq!((report.network_failure, report.count_answered_peers()), (expected, 0), "case {index}");
        assert!(expected != Some(CaptivePortal) || report.elapsed < Duration::from_secs(1), "{report:?}");
        assert_eq!(client.send(b"payment", TIMEOUT).await.unwrap().network_failure, expected, "case {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn strict_timeout_includes_suspended_time() {
    for (is_timeout_strict, suspended_seconds, is_verified) in
        [(false, 60, true), (true, 60, false), (true, 10, true)]
    {
        let network = TestNetwork::new(8);
        network.set_round_trip(Duration::from_millis(200));
        let client =
            network.open_with_options(ClientOptions { is_timeout_strict, ..network.build_options() });
        let (report, sent, ()) =
            tokio::join!(client.sync(TIMEOUT), client.send(b"payment", TIMEOUT), async {
                tokio::time::sleep(Duration::from_millis(100)).await;
                network.clock.suspend_for(suspended_seconds);
            });
        assert_eq!(report.unwrap().result.err(), (!is_verified).then_some(UndecidedReason::Deadline));
        assert_eq!(sent.unwrap().accepted_peer_count, if is_verified { 8 } else { 0 });
    }
}

#[tokio::test(start_paused = true)]
async fn network_can_be_given_as_bytes() {
    let network = TestNetwork::new(8);
    let open = |bytes: &[u8]| Client::open_with_network_bytes(bytes, None, network.build_options());
    assert_eq!(
        expect_verified(&open(network.network_file.to_toml().as_bytes()).unwrap()).await.tip.height,
        TIP_HEIGHT
    );
    for (bytes, expected) in
        [(&b"\nformat_version = 9"[..], "the network bytes, line 2"), (b"\xff", "valid UTF-8")]
    {
        let error = open(bytes).err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn send_and_confirm_continue_after_700_ms_without_a_route() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_millis(100));
    let open_in_outage = || {
        let (mut options, end) = (network.build_options(), Instant::now() + Duration::from_millis(700));
        let dialers =
            [build_failing_dialer(io::ErrorKind::NetworkUnreachable), options.environment.dialer.unwrap()];
        options.environment.dialer =
            Some(Arc::new(move |peer| dialers[usize::from(Instant::now() >= end)](peer)));
        network.open_with_options(options)
    };
    let report = open_in_outage().confirm(build_transaction("main", 7).compute_id(), TIMEOUT).await.unwrap();
    assert_eq!(report.confirmation.unwrap().block.height, 7);
    assert_eq!(open_in_outage().send(b"payment", TIMEOUT).await.unwrap().accepted_peer_count, 8);
}

#[tokio::test(start_paused = true)]
async fn app_learns_within_six_seconds_that_all_packets_are_dropped() {
    let (network, start) = (TestNetwork::new(24), Instant::now());
    network.set_behavior(|_| Reaction::Ignore);
    let (mut options, (sender, mut failures)) = (network.build_options(), mpsc::unbounded_channel());
    options.environment.dialer = Some(Arc::new(|_| Box::pin(pending())));
    options.on_progress = Some(Arc::new(move |progress| {
        progress
            .network_failure
            .into_iter()
            .for_each(|failure| sender.send((failure, start.elapsed())).unwrap());
    }));
    let client = network.open_with_options(options);
    assert_eq!(client.sync(TIMEOUT).await.unwrap().network_failure, Some(NetworkFailure::NoNetwork));
    let (failure, delay) = failures.try_recv().unwrap();
    assert_eq!((failure, delay.as_secs()), (NetworkFailure::NoNetwork, 5));
    let report = send_first_attempt(&client, b"payment", TIMEOUT).await.unwrap();
    assert_eq!(
        (report.status, report.network_failure, report.elapsed.as_secs()),
        (SendStatus::NotSent, Some(failure), 5)
    );
}

#[tokio::test(start_paused = true)]
async fn a_portal_ends_a_call_at_once_but_a_third_of_the_peers_cannot_imitate_it() {
    for (portal_count, is_portal) in [(24, true), (8, false)].into_iter().cycle().take(20) {
        let network = TestNetwork::new(24);
        network.set_behavior(|_| Reaction::Ignore);
        let keys = Vec::from_iter(network.network_file.peers.iter().take(portal_count).map(|peer| peer.key));
        let mut options = network.build_options();
        options.environment.dialer = Some(Arc::new(move |peer| match keys.contains(&peer.key) {
            true => build_portal_dialer()(peer),
            false => Box::pin(pending()),
        }));
        options.on_progress = Some(Arc::new(move |progress| {
            assert!(is_portal || progress.network_failure != Some(NetworkFailure::CaptivePortal));
        }));
        let client = network.open_with_options(options);
        let (report, sent) =
            (client.sync(TIMEOUT).await.unwrap(), client.send(b"payment", TIMEOUT).await.unwrap());
        assert_eq!(report.result.unwrap_err().get_code(), "no_verifiable_proof");
        if is_portal {
            assert_eq!(
                [report.network_failure, sent.network_failure],
                [Some(NetworkFailure::CaptivePortal); 2]
            );
            assert!(
                report.elapsed.max(sent.elapsed).as_secs() < 2,
                "{:?}, {:?}",
                report.elapsed,
                sent.elapsed
            );
        } else {
            // If it has drawn only silent peers, a send ends as it does offline.
            assert!(
                sent.asked_peer_count == 24 || sent.network_failure == Some(NetworkFailure::NoNetwork),
                "{sent:?}"
            );
        }
    }
}
