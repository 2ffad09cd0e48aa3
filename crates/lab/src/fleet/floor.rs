//! The rate of one plain TCP stream from a store's machine into an office.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::net::sockopt;

use super::bucket::until_killed;
use crate::bench::meters::{SILENCE, SOCKET_BUFFER_BYTES};
use crate::units::{MIB, parse_duration};

/// Slow start, and any burst that a shaper allows, are nothing to a sequence of real size.
const RUN_UP: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    /// Where `fleet stream` listens
    #[arg(value_name = "HOST:PORT")]
    from: String,
    #[arg(long = "for", default_value = "15s", value_parser = parse_duration, value_name = "TIME")]
    length: Duration,
}

pub fn serve(listen: SocketAddr) -> Result<()> {
    until_killed(listen, |mut client| {
        sockopt::set_socket_send_buffer_size_force(&client, SOCKET_BUFFER_BYTES)?;
        let chunk = vec![0; MIB as usize];
        loop {
            client.write_all(&chunk)?;
        }
    })
}

/// In bytes a second.
pub fn measure(arguments: &Arguments) -> Result<f64> {
    let mut stream = TcpStream::connect(&arguments.from)?;
    sockopt::set_socket_recv_buffer_size_force(&stream, SOCKET_BUFFER_BYTES)?;
    stream.set_read_timeout(SILENCE)?;
    let mut rate_over = |length| {
        let (began, mut buffer, mut bytes) = (Instant::now(), vec![0; MIB as usize], 0);
        while began.elapsed() < length {
            let count = stream.read(&mut buffer)?;
            ensure!(count > 0, "the plain stream ended early");
            bytes += count;
        }
        Ok(bytes as f64 / began.elapsed().as_secs_f64())
    };
    rate_over(RUN_UP).and_then(|_| rate_over(arguments.length))
}
