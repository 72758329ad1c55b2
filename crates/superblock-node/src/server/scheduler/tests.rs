use std::{
    pin::pin,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use futures_util::FutureExt;

use super::*;

fn create_scheduler(timeout: Duration) -> Arc<Scheduler> {
    let limits = ServerLimits {
        datagram_queue_timeout: timeout,
        handshake_queue_timeout: timeout,
        read_queue_timeout: timeout,
        ..ServerLimits::default()
    };
    Scheduler::new(limits, ServerMetrics::default(), Admission::new(ServerMetrics::default()))
}

/// Starts a connection that always has another request, and counts those in `request_count`.
fn start_connection(
    scheduler: &Arc<Scheduler>,
    host_number: u8,
    request_count: &Arc<AtomicUsize>,
) -> impl Future<Output = bool> + use<> {
    let request_count = request_count.clone();
    scheduler.run_connection([10, 0, 0, host_number].into(), async move |promotion| {
        promotion.promote_connection().await;
        loop {
            start_job_after(async { request_count.fetch_add(1, Relaxed) }).await;
        }
    })
}

fn create_path(host_number: u8) -> ReplyPath {
    ReplyPath::new(([10, 0, 0, host_number], host_number.into()).into(), None)
}

fn create_datagram(host_number: u8) -> (Class, IpAddr, Datagram) {
    let request = DatagramRequest::Claim { tag: Tag::default(), nonce: [0; 16], stripe: None };
    let path = create_path(host_number);
    (Class::Admitted, path.client.ip(), (request, path))
}

/// Returns the kind of `job` and the host number of its client.
fn describe_job(job: DatagramJob) -> (&'static str, u16) {
    match job {
        DatagramJob::Requests(_, datagrams) => ("request", datagrams[0].1.client.port()),
        DatagramJob::Reply(reply) => ("reply", reply.path.client.port()),
    }
}

#[test]
fn a_backlog_of_deferred_replies_delays_only_the_requests_of_its_own_source() {
    let (scheduler, mut jobs) = (create_scheduler(Duration::MAX), Vec::new());
    scheduler.queue_datagrams([1, 2].map(create_datagram).into(), Instant::now());
    for path in [1; 1000].into_iter().chain([3]).map(create_path) {
        let reply = DeferredReply { tag: Tag::default(), path, build_body: Box::new(Vec::new) };
        scheduler.queue_reply(path.client.ip(), reply);
    }
    while scheduler.run_next(&Class::ALL, |job| {
        jobs.push(describe_job(job));
        Duration::ZERO
    }) {}
    assert_eq!(jobs[..3], [("reply", 1), ("request", 2), ("reply", 3)]);
    assert_eq!(jobs[3..], [&[("reply", 1); 999][..], &[("request", 1)]].concat());
}

#[test]
fn the_connections_of_one_address_share_its_time_with_its_datagrams_and_delay_no_other_address() {
    let (scheduler, flood_count, other_count) =
        (create_scheduler(Duration::MAX), Arc::default(), Arc::default());
    let _flood = Vec::from_iter((0..1000).map(|_| start_connection(&scheduler, 1, &flood_count)));
    while scheduler.run_next(&[Class::Handshake], |_| Duration::ZERO) {}
    while flood_count.load(Relaxed) < 2000 {
        scheduler.run_next(&Class::ALL, |_| Duration::ZERO);
    }
    scheduler.queue_datagrams([1, 2].map(create_datagram).into(), Instant::now());
    let (_other, mut answered_sources) = (start_connection(&scheduler, 3, &other_count), Vec::new());
    scheduler.run_next(&[Class::Handshake], |_| Duration::ZERO);
    for _ in 0..2 {
        scheduler.run_next(&Class::ALL, |job| {
            answered_sources.push(describe_job(job).1);
            Duration::ZERO
        });
    }
    assert_eq!(answered_sources, [2]);
    assert_eq!((other_count.load(Relaxed), flood_count.load(Relaxed)), (1, 2000));
}

#[test]
fn an_evicted_or_expired_connection_is_dropped_without_a_turn() {
    let (scheduler, request_count) = (create_scheduler(Duration::from_secs(60)), Arc::default());
    drop(start_connection(&scheduler, 1, &request_count));
    assert_eq!(Arc::strong_count(&request_count), 1);
    let mut connection = pin!(start_connection(&scheduler, 1, &request_count));
    for (seconds, expected) in [(0, None), (60, Some(false))] {
        scheduler.remove_expired(Instant::now() + Duration::from_secs(seconds));
        assert_eq!(connection.as_mut().now_or_never(), expected);
    }
    assert!(!scheduler.has_job(&Class::ALL));
}

#[test]
fn datagrams_alternate_with_a_backlog_of_connections_from_their_address() {
    let (scheduler, request_count) = (create_scheduler(Duration::MAX), Arc::default());
    let _connections = Vec::from_iter((0..100).map(|_| start_connection(&scheduler, 1, &request_count)));
    while scheduler.run_next(&[Class::Handshake], |_| Duration::ZERO) {}
    while request_count.load(Relaxed) < 100 {
        scheduler.run_next(&Class::ALL, |_| Duration::ZERO);
    }
    scheduler.queue_datagrams([1; 50].map(create_datagram).into(), Instant::now());
    let mut datagram_count = 0;
    for _ in 0..40 {
        scheduler.run_next(&Class::ALL, |_| {
            datagram_count += 1;
            Duration::ZERO
        });
    }
    assert_eq!((datagram_count, request_count.load(Relaxed)), (20, 120));
}
