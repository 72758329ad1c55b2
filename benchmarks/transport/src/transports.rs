//! A server and a client for each transport. A request is one byte.

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair as _, UnparsedPublicKey};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use superblock_chain::Hash;
use superblock_wire::{
    KeyPair, PublicKey,
    transport::{self, ByteCounter},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    runtime::Handle,
};
use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{self, crypto::aws_lc_rs as provider, pki_types::PrivatePkcs8KeyDer},
};

pub const CLAIM: u8 = 0;
pub const UPDATE: u8 = 1;
const RESPONSES: [&[u8]; 2] = [&[1; 110], &[2; 7000]];
const NONCE_LENGTH: usize = 16;
const SIGNATURE_LENGTH: usize = 64;
const SERVER_NAME: &str = "prover";
const CONNECT_HEDGE_DELAY: Duration = Duration::from_millis(300);

pub enum Transport {
    Plain(SocketAddr),
    Noise {
        address: SocketAddr,
        key: PublicKey,
        is_hedged: bool,
    },
    Tls(SocketAddr, TlsConnector),
    Quic(SocketAddr, quinn::Endpoint),
    /// Claims are signed, with or without the client's nonce. The update uses Noise.
    Signed {
        address: SocketAddr,
        key: Vec<u8>,
        has_nonce: bool,
        noise: Box<Transport>,
    },
}

/// Serves each TCP connection with `serve`, and returns the port.
fn start_tcp_server<F>(server: &Handle, serve: impl Fn(TcpStream) -> F + Send + 'static) -> Result<u16>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let (_guard, socket) = (server.enter(), TcpSocket::new_v4()?);
    socket.set_nodelay(true)?;
    socket.bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
    let listener = socket.listen(4096)?;
    let port = listener.local_addr()?.port();
    server.spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serve(stream));
        }
    });
    Ok(port)
}

async fn connect_tcp(address: SocketAddr) -> Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_nodelay(true)?;
    socket.set_zero_linger()?;
    Ok(socket.connect(address).await?)
}

/// Opens one more connection every [`CONNECT_HEDGE_DELAY`], and keeps the first that succeeds.
async fn connect_tcp_hedged(address: SocketAddr) -> Result<TcpStream> {
    let attempts = (0..3).map(|index| {
        Box::pin(async move {
            if index > 0 {
                tokio::time::sleep(CONNECT_HEDGE_DELAY * index).await;
            }
            connect_tcp(address).await
        })
    });
    Ok(futures_util::future::select_ok(attempts).await?.0)
}

async fn serve_stream(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> Result<()> {
    loop {
        let request = stream.read_u8().await?;
        stream.write_all(RESPONSES[usize::from(request)]).await?;
        stream.flush().await?;
    }
}

async fn fetch_from_stream(mut stream: impl AsyncRead + AsyncWrite + Unpin, request: u8) -> Result<Vec<u8>> {
    stream.write_u8(request).await?;
    stream.flush().await?;
    let mut response = vec![0; RESPONSES[usize::from(request)].len()];
    stream.read_exact(&mut response).await?;
    Ok(response)
}

/// TLS 1.3 with X25519, one pinned Ed25519 certificate and no resumption.
fn build_tls_configs() -> Result<(rustls::ServerConfig, rustls::ClientConfig)> {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
    let certificate =
        rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?.self_signed(&key)?.der().clone();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate.clone())?;
    let kx_groups = vec![provider::kx_group::X25519];
    let provider = Arc::new(rustls::crypto::CryptoProvider { kx_groups, ..provider::default_provider() });
    let mut server = rustls::ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(vec![certificate], PrivatePkcs8KeyDer::from(key.serialize_der()).into())?;
    server.send_tls13_tickets = 0;
    let client = rustls::ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok((server, client))
}

/// All connections share one socket, whose default receive buffer drops 3% of the datagrams.
fn bind_quic_endpoint(runtime: &Handle, config: Option<quinn::ServerConfig>) -> Result<quinn::Endpoint> {
    let (_guard, socket) = (runtime.enter(), std::net::UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?);
    socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    Ok(quinn::Endpoint::new(Default::default(), config, socket, Arc::new(quinn::TokioRuntime))?)
}

impl Transport {
    /// Starts the server of the transport called `name`, which clients reach at `host`.
    pub fn start(name: &str, host: Ipv4Addr, server: &Handle, client: &Handle) -> Result<Self> {
        Ok(match name {
            "plain" => Self::Plain((host, start_tcp_server(server, serve_stream)?).into()),
            "noise" | "noise-hedged" => Self::start_noise(host, server, name == "noise-hedged")?,
            "tls" => {
                let (server_config, client_config) = build_tls_configs()?;
                let acceptor = TlsAcceptor::from(Arc::new(server_config));
                let port = start_tcp_server(server, move |stream| {
                    let handshake = acceptor.accept(stream);
                    async move { serve_stream(handshake.await?).await }
                })?;
                Self::Tls((host, port).into(), Arc::new(client_config).into())
            }
            "quic" => Self::start_quic(host, server, client, Duration::from_millis(333))?,
            "quic-tuned" => Self::start_quic(host, server, client, CONNECT_HEDGE_DELAY / 3)?,
            "signed-once" | "signed-nonce" => Self::start_signed(host, server, name == "signed-nonce")?,
            _ => bail!("unknown transport {name}"),
        })
    }

    fn start_noise(host: Ipv4Addr, server: &Handle, is_hedged: bool) -> Result<Self> {
        let key_pair = KeyPair::generate();
        let key = key_pair.public_key();
        let port = start_tcp_server(server, move |stream| {
            let key_pair = key_pair.clone();
            async move {
                let (incoming, request) =
                    transport::accept(stream, &Hash::ZERO, &key_pair, 1, ByteCounter::default()).await?;
                incoming.respond(&[RESPONSES[usize::from(request[0])]]).await?.reader.read_message(1).await?;
                Ok(())
            }
        })?;
        Ok(Self::Noise { address: (host, port).into(), key, is_hedged })
    }

    fn start_quic(
        host: Ipv4Addr,
        server: &Handle,
        client: &Handle,
        initial_round_trip: Duration,
    ) -> Result<Self> {
        let (server_tls, client_tls) = build_tls_configs()?;
        let mut settings = quinn::TransportConfig::default();
        settings.initial_rtt(initial_round_trip).mtu_discovery_config(None);
        let settings = Arc::new(settings);
        let mut server_config =
            quinn::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server_tls)?));
        server_config.transport_config(settings.clone());
        let listener = bind_quic_endpoint(server, Some(server_config))?;
        let port = listener.local_addr()?.port();
        server.spawn(async move {
            while let Some(incoming) = listener.accept().await {
                tokio::spawn(async move {
                    let connection = incoming.await?;
                    let (writer, reader) = connection.accept_bi().await?;
                    serve_stream(tokio::io::join(reader, writer)).await
                });
            }
        });
        let mut client_config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(client_tls)?));
        client_config.transport_config(settings);
        let mut endpoint = bind_quic_endpoint(client, None)?;
        endpoint.set_default_client_config(client_config);
        Ok(Self::Quic((host, port).into(), endpoint))
    }

    fn start_signed(host: Ipv4Addr, server: &Handle, has_nonce: bool) -> Result<Self> {
        let key_pair = Arc::new(Ed25519KeyPair::generate()?);
        let (key, claim) = (key_pair.public_key().as_ref().to_vec(), RESPONSES[usize::from(CLAIM)]);
        let fixed_signature = key_pair.sign(claim);
        let port = start_tcp_server(server, move |mut stream| {
            let key_pair = key_pair.clone();
            async move {
                let mut signature = fixed_signature;
                if has_nonce {
                    let mut nonce = [0; NONCE_LENGTH];
                    stream.read_exact(&mut nonce).await?;
                    signature = key_pair.sign(&[claim, &nonce].concat());
                }
                stream.write_all(&[claim, signature.as_ref()].concat()).await?;
                stream.read_u8().await?;
                Ok(())
            }
        })?;
        let noise = Box::new(Self::start_noise(host, server, false)?);
        Ok(Self::Signed { address: (host, port).into(), key, has_nonce, noise })
    }

    /// Sends `request` on a new connection and checks the response.
    pub async fn fetch_response(&self, request: u8) -> Result<()> {
        let response = match self {
            Self::Plain(address) => fetch_from_stream(connect_tcp(*address).await?, request).await?,
            Self::Noise { address, key, is_hedged } => {
                let stream = if *is_hedged {
                    connect_tcp_hedged(*address).await?
                } else {
                    connect_tcp(*address).await?
                };
                transport::connect(stream, &Hash::ZERO, key, &[request], 10_000, ByteCounter::default())
                    .await?
                    .1
            }
            Self::Tls(address, connector) => {
                fetch_from_stream(
                    connector.connect(SERVER_NAME.try_into()?, connect_tcp(*address).await?).await?,
                    request,
                )
                .await?
            }
            Self::Quic(address, endpoint) => {
                let connection = endpoint.connect(*address, SERVER_NAME)?.await?;
                let (writer, reader) = connection.open_bi().await?;
                fetch_from_stream(tokio::io::join(reader, writer), request).await?
            }
            Self::Signed { noise, .. } if request == UPDATE => {
                return Box::pin(noise.fetch_response(request)).await;
            }
            Self::Signed { address, key, has_nonce, .. } => {
                let (mut stream, nonce) =
                    (connect_tcp(*address).await?, rand::random::<[u8; NONCE_LENGTH]>());
                let nonce = if *has_nonce { &nonce[..] } else { &[] };
                stream.write_all(nonce).await?;
                let mut statement = vec![0; RESPONSES[usize::from(CLAIM)].len() + SIGNATURE_LENGTH];
                stream.read_exact(&mut statement).await?;
                let signature = statement.split_off(statement.len() - SIGNATURE_LENGTH);
                UnparsedPublicKey::new(&ED25519, key).verify(&[&statement, nonce].concat(), &signature)?;
                statement
            }
        };
        anyhow::ensure!(response == RESPONSES[usize::from(request)], "wrong response");
        Ok(())
    }
}
