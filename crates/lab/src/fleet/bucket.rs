//! A bucket on several machines' disks. Blocks are dealt by their ids, and the first disk has all else.

use std::io::{self, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;

use anyhow::Result;

use crate::studio::folder_s3;
use crate::studio::s3::{accept_each, read_message, respond};

const LISTING: (&str, &str) = ("<ListBucketResult>", "</ListBucketResult>");

pub fn serve_disk(folder: PathBuf, listen: SocketAddr) -> Result<()> {
    std::fs::create_dir_all(&folder)?;
    until_killed(listen, move |client| folder_s3::converse(&folder, client))
}

pub fn serve(listen: SocketAddr, disks: Vec<String>) -> Result<()> {
    until_killed(listen, move |client| relay(client, &disks))
}

pub fn until_killed(
    listen: SocketAddr,
    converse: impl Fn(TcpStream) -> io::Result<()> + Clone + Send + 'static,
) -> Result<()> {
    accept_each(TcpListener::bind(listen)?, converse)?;
    loop {
        std::thread::park();
    }
}

fn relay(client: TcpStream, disks: &[String]) -> io::Result<()> {
    client.set_nodelay(true)?;
    let (mut client, mut links) =
        (BufReader::new(client), Vec::from_iter(disks.iter().map(|_| None)));
    loop {
        let (request, body) = read_message(&mut client, true)?;
        let mut ask = |disk: usize| {
            let link = match &mut links[disk] {
                Some(link) => link,
                empty => empty.insert(BufReader::new(TcpStream::connect(&disks[disk])?)),
            };
            link.get_ref().set_nodelay(true)?;
            link.get_mut().write_all(&[request.as_bytes(), &body].concat())?;
            read_message(link, !request.starts_with("HEAD"))
        };
        let target = request.split(' ').nth(1).unwrap_or_default();
        let (head, answer) = if target.contains('?') {
            let mut answers = (0..disks.len()).map(ask).collect::<io::Result<Vec<_>>>()?;
            let failed = answers.iter().position(|(head, _)| !head.starts_with("HTTP/1.1 200"));
            if failed.is_none() && !target.contains("?delete") {
                let (open, close) = LISTING;
                let rows =
                    answers.iter().flat_map(|(_, it)| &it[open.len()..it.len() - close.len()]);
                let page = Vec::from_iter(open.bytes().chain(rows.copied()).chain(close.bytes()));
                respond(client.get_mut(), &request, 200, &page)?;
                continue;
            }
            answers.swap_remove(failed.unwrap_or(0))
        } else {
            let shelf = target.split_once("/v1/blocks/").and_then(|(_, rest)| rest.get(..2));
            ask(shelf.and_then(|it| usize::from_str_radix(it, 16).ok()).unwrap_or(0) % disks.len())?
        };
        client.get_mut().write_all(head.as_bytes())?;
        client.get_mut().write_all(&answer)?;
    }
}
