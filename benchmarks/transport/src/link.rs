//! A TUN device that returns each packet to its sender after a delay, or drops it.

use std::{
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

/// Packets to this address come back from it, so local servers answer for it.
pub const REMOTE_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 2);
const LOCAL_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
const ONE_WAY_DELAY: Duration = Duration::from_millis(50);

pub struct Link(Arc<AtomicU64>);

impl Link {
    pub fn start(loss_rate: f64) -> anyhow::Result<Self> {
        let reader =
            Arc::new(tun_rs::DeviceBuilder::new().ipv4(LOCAL_ADDRESS, 24, None).mtu(1500).build_sync()?);
        reader.set_tx_queue_len(10_000)?;
        let (writer, byte_count) = (reader.clone(), Arc::new(AtomicU64::new(0)));
        let ((sender, receiver), link) = (mpsc::channel(), Self(byte_count.clone()));
        thread::spawn(move || {
            let mut buffer = [0; 1500];
            while let Ok(length) = reader.recv(&mut buffer) {
                byte_count.fetch_add(length as u64, Ordering::Relaxed);
                if buffer[0] >> 4 == 4 && !rand::random_bool(loss_rate) {
                    // Swapping the source and the destination changes no checksum.
                    buffer[12..20].rotate_left(4);
                    sender.send((Instant::now() + ONE_WAY_DELAY, buffer[..length].to_vec())).ok();
                }
            }
        });
        thread::spawn(move || {
            for (arrival_time, packet) in receiver {
                thread::sleep(arrival_time.saturating_duration_since(Instant::now()));
                writer.send(&packet).expect("the device accepts its own packets");
            }
        });
        Ok(link)
    }

    pub fn take_byte_count(&self) -> u64 {
        self.0.swap(0, Ordering::Relaxed)
    }
}
