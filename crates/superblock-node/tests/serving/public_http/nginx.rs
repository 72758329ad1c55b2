//! The WebSocket behind nginx with `deploy/nginx.conf`. `openssl s_client` is the wallet's TLS.

use std::{
    fs,
    os::{fd::OwnedFd, unix::net::UnixStream},
    path::Path,
    process::{Child, Command},
};

use superblock_testkit::port::ReservedPort;
use superblock_wire::{NetworkFile, Roles};

use super::*;
use crate::webdriver::Browser;

const SITE: &str = include_str!("../../../../../deploy/nginx.conf");
/// The proxy's source address, which differs from the wallet's.
const PROXY_IP: &str = "127.0.0.9";

/// Dropping it kills the process.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

fn build_command(directory: &Path, command_line: &str) -> Command {
    let mut words = command_line.split(' ');
    let mut command = Command::new(words.next().unwrap());
    command.args(words).current_dir(directory);
    command
}

async fn start_nginx(directory: &Path, address: SocketAddr, upstream_addresses: &[SocketAddr]) -> Process {
    let command_line = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=entry.example \
                        -addext subjectAltName=DNS:entry.example,IP:127.0.0.1 \
                        -keyout entry.example.key -out entry.example.crt";
    assert!(build_command(directory, command_line).output().unwrap().status.success());
    let server_line = SITE.lines().find(|line| line.contains("127.0.0.1:7402")).unwrap();
    let server_lines =
        upstream_addresses.iter().map(|address| server_line.replace("127.0.0.1:7402", &address.to_string()));
    let site = SITE
        .replace("listen [::]:443 ssl;", "")
        .replace("listen 443", &format!("listen {address}"))
        .replace(server_line, &String::from_iter(server_lines))
        .replace("/etc/ssl/", "");
    let paths =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|name| format!("{name}_temp_path {name};"));
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}} http {{ {} proxy_bind {PROXY_IP};\n{site} }}",
        paths.concat()
    );
    fs::write(directory.join("nginx.conf"), config).unwrap();
    let mut command = build_command(directory, "/usr/sbin/nginx -e stderr -c nginx.conf -p");
    let process = Process(command.arg(directory).spawn().unwrap());
    wait_until(async || TcpStream::connect(address).await.is_ok()).await;
    process
}

fn connect_tls(directory: &Path, address: SocketAddr) -> (Process, tokio::net::UnixStream) {
    let (stream, process_stream) = UnixStream::pair().unwrap();
    let command_line = format!(
        "openssl s_client -quiet -verify_quiet -servername entry.example -verify_return_error \
         -CAfile entry.example.crt -connect {address}"
    );
    let mut command = build_command(directory, &command_line);
    command.stdin(OwnedFd::from(process_stream.try_clone().unwrap())).stdout(OwnedFd::from(process_stream));
    stream.set_nonblocking(true).unwrap();
    (Process(command.spawn().unwrap()), tokio::net::UnixStream::from_std(stream).unwrap())
}

#[tokio::test]
#[ignore = "needs nginx and openssl"]
async fn nginx_ends_tls_and_names_the_wallet_whatever_header_that_sends() {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::reserve().unwrap());
    let (node, upstream_address) = start_node(create_limits(), &[&format!("{PROXY_IP}/32")]);
    let _nginx = start_nginx(directory.path(), port.address(), &[upstream_address]).await;
    let [(_first_client, first_stream), (_second_client, second_stream)] =
        [(); 2].map(|()| connect_tls(directory.path(), port.address()));
    check_proof_and_send(&node, upgrade_stream(first_stream, "").await, MAXIMUM_WEBSOCKET_MESSAGE_BYTES)
        .await;
    let socket = upgrade_stream(second_stream, "192.0.2.1").await;
    let (_, message) = connect_wallet(&node, socket, 100, &build_early_request(&node).await).await;
    let response: Response = decode(&message).unwrap();
    assert!(matches!(response, Response::Wait(_)), "{response:?}");
}

/// Each of two machines is the only ready one in turn, so the wallet's address selects a faulty one first at least once.
#[tokio::test]
#[ignore = "needs nginx and openssl"]
async fn nginx_passes_over_a_dead_hung_or_draining_machine() {
    let directory = tempfile::tempdir().unwrap();
    let machines = [(); 2].map(|()| start_node(create_limits(), &[&format!("{PROXY_IP}/32")]));
    let ports = [(); 2].map(|()| ReservedPort::reserve().unwrap());
    let proxy_port = ReservedPort::reserve().unwrap();
    let addresses = ports.each_ref().map(ReservedPort::address);
    let _nginx = start_nginx(directory.path(), proxy_port.address(), &addresses).await;
    machines[1].0.node.set_draining(true);
    for fault in ["dead", "hung", "draining"] {
        for [ready_address, faulty_address] in [addresses, [addresses[1], addresses[0]]] {
            let ready_listener = bind_listener(ready_address).unwrap();
            let faulty_listener = (fault != "dead").then(|| bind_listener(faulty_address).unwrap());
            let serve_faulty_machine = async {
                match &faulty_listener {
                    Some(listener) if fault == "draining" => {
                        forward_connections(listener, machines[1].1).await
                    }
                    _ => std::future::pending().await,
                }
            };
            let (_client, stream) = connect_tls(directory.path(), proxy_port.address());
            let run_wallet = async {
                let socket = upgrade_stream(stream, "").await;
                check_proof_and_send(&machines[0].0, socket, MAXIMUM_WEBSOCKET_MESSAGE_BYTES).await;
            };
            // nginx would leave a hung machine after 60 s by default.
            tokio::select! {
                result = timeout(Duration::from_secs(40), run_wallet) => result.expect(fault),
                () = forward_connections(&ready_listener, machines[0].1) => {}
                () = serve_faulty_machine => {}
            }
        }
    }
}

#[tokio::test]
#[ignore = "needs nginx and openssl"]
async fn nginx_keeps_an_idle_websocket_and_refuses_only_while_no_machine_is_ready() {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::reserve().unwrap());
    let machines = [(); 2].map(|()| start_node(create_limits(), &[]));
    let _nginx = start_nginx(directory.path(), port.address(), &[machines[0].1, machines[1].1]).await;
    machines.iter().for_each(|(machine, _)| machine.node.set_draining(true));
    let (_client, stream) = connect_tls(directory.path(), port.address());
    assert_eq!(fetch_refusal_status(stream).await, 503);
    machines[0].0.node.set_draining(false);
    let (_client, stream) = connect_tls(directory.path(), port.address());
    let socket = upgrade_stream(stream, "").await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    check_proof_and_send(&machines[0].0, socket, MAXIMUM_WEBSOCKET_MESSAGE_BYTES).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs nginx, openssl and Chromium"]
async fn a_status_page_reports_what_keeps_only_browsers_from_an_entry() {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::reserve().unwrap());
    let ((entry, upstream_address), peer) =
        (start_node(create_limits(), &[]), Fixture::start(create_limits()));
    let _nginx = start_nginx(directory.path(), port.address(), &[upstream_address]).await;
    let list_entry = |host: &str| {
        let address = format!(
            "{}@wss://{host}:{}/superblock",
            &entry.address.to_string()[..128],
            port.address().port()
        );
        let roles = Roles { monitors: Vec::new(), entries: vec![address.parse().unwrap()] };
        let network = NetworkFile {
            peers: vec![peer.address.clone()],
            roles,
            ..NetworkFile::new(peer.consensus.clone())
        };
        peer.node.peer_list().set_configured_peers(&network, &[]);
        network
    };
    let network = list_entry("127.0.0.1");
    // The certificate lasts 30 days from now.
    peer.node.clock().set_offset(31 * 86_400);
    let browser = Browser::start();
    browser.open_page(peer.http_address);
    browser.wait_for_text(".banner", "its certificate has expired").await;
    // Without the list, the entry relays no claim.
    browser.wait_for_text(".banner", "No WebSocket entry answers").await;
    entry.node.peer_list().set_configured_peers(&network, &[]);
    peer.node.clock().set_offset(0);
    wait_until(async || {
        !["certificate", "WebSocket"].iter().any(|text| browser.read_text(".banner").contains(text))
    })
    .await;
    list_entry("localhost");
    browser.wait_for_text(".banner", "its certificate is for another name").await;
    entry.node.set_draining(true);
    browser.wait_for_text(".banner", "No WebSocket entry answers").await;
}
