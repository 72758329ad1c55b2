//! Full nodes on loopback sockets, among honest and hostile peers.

mod catching_up;
mod claim_audit;
mod damage;
mod disk_bounds;
mod fixture;
mod hostile;
mod hostile_seeds;
mod known_peers;
mod known_tips;
mod mock_peer;
mod monitor;
mod network;
mod pool;
mod readiness;
mod relay;
mod replicas;
mod scripted_peer;
mod slow_downloads;
mod storage;
