//! The few S3 requests that a store makes, answered from a folder laid out as a folder bucket is.
//!
//! Chaos puts a [`Proxy`](super::s3::Proxy) before this in place of MinIO, so that it can still
//! damage and fill the bucket, and needs nothing installed. Keys are not checked.

use std::fs;
use std::io::{self, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};

use anyhow::Result;
use walkdir::WalkDir;

use super::s3::{accept_each, read_message, respond};

pub fn serve(folder: PathBuf) -> Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?;
    accept_each(listener, move |client| converse(&folder, client))?;
    Ok(address)
}

pub(crate) fn converse(folder: &Path, client: TcpStream) -> io::Result<()> {
    client.set_nodelay(true)?;
    let mut client = BufReader::new(client);
    loop {
        let (head, body) = read_message(&mut client, true)?;
        let [method, target, ..] = head.split(' ').collect::<Vec<_>>()[..] else { return Ok(()) };
        let is_conditional = head.to_lowercase().contains("\nif-none-match:");
        let (status, body) = match answer(folder, (method, target), is_conditional, &body) {
            Ok(body) => (200, body),
            Err(error) if error.kind() == io::ErrorKind::NotFound => (404, Vec::new()),
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => (412, Vec::new()),
            Err(_) => (500, Vec::new()),
        };
        respond(client.get_mut(), &head, status, &body)?;
    }
}

fn answer(
    folder: &Path,
    (method, target): (&str, &str),
    is_conditional: bool,
    body: &[u8],
) -> io::Result<Vec<u8>> {
    if target.contains("?delete") {
        return delete_all(folder, &String::from_utf8_lossy(body));
    }
    if let Some((_, query)) = target.split_once('?') {
        let prefix = query.split('&').find_map(|pair| pair.strip_prefix("prefix="));
        return list(
            folder,
            &prefix.unwrap_or_default().replace("%2F", "/"),
            query.contains("delimiter="),
        );
    }
    let key = target.splitn(3, '/').nth(2).unwrap_or_default();
    let path = object(folder, key)?;
    if method == "DELETE" {
        return fs::remove_file(path).map(|()| Vec::new());
    } else if method != "PUT" {
        return fs::read(path);
    }
    fs::create_dir_all(path.with_file_name(""))?;
    let mut draft = tempfile::NamedTempFile::new_in(folder)?;
    draft.write_all(body)?;
    if is_conditional { draft.persist_noclobber(path) } else { draft.persist(path) }?;
    Ok(Vec::new())
}

fn object(folder: &Path, key: &str) -> io::Result<PathBuf> {
    let is_inside = key.starts_with("v1/") && !key.contains("..");
    is_inside.then(|| folder.join(key)).ok_or(io::ErrorKind::InvalidInput.into())
}

fn delete_all(folder: &Path, request: &str) -> io::Result<Vec<u8>> {
    for (key, _) in request.split("<Key>").filter_map(|it| it.split_once("</Key>")) {
        match fs::remove_file(object(folder, key)?) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok("<DeleteResult><Deleted><Key>all</Key></Deleted></DeleteResult>".into())
}

fn list(folder: &Path, prefix: &str, is_one_level: bool) -> io::Result<Vec<u8>> {
    let mut page = String::from("<ListBucketResult>");
    let depth = if is_one_level { 1 } else { usize::MAX };
    for entry in
        WalkDir::new(object(folder, prefix)?).min_depth(1).max_depth(depth).into_iter().flatten()
    {
        let key = entry.path().strip_prefix(folder).map_err(io::Error::other)?.display();
        if entry.file_type().is_file() {
            let Ok(found) = entry.metadata() else { continue };
            let (size, date) = (found.len(), humantime::format_rfc3339_millis(found.modified()?));
            page += &format!(
                "<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>{date}</LastModified></Contents>"
            );
        } else if is_one_level {
            page += &format!("<CommonPrefixes><Prefix>{key}/</Prefix></CommonPrefixes>");
        }
    }
    Ok((page + "</ListBucketResult>").into())
}
