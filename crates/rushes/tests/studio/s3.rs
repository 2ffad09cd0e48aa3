//! The store over a real S3 service: MinIO, on loopback.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::support::*;

const ACCESS_KEY: &str = "rushes-test";
const SECRET_KEY: &str = "rushes-test-secret";

struct Minio(Child);

impl Minio {
    fn start(folder: &Path, address: SocketAddr) -> Self {
        std::fs::create_dir_all(folder.join("footage")).unwrap();
        let mut command = Command::new("minio");
        command.arg("server").arg(folder).args(["--quiet", "--address", &address.to_string()]);
        command.envs([("MINIO_ROOT_USER", ACCESS_KEY), ("MINIO_ROOT_PASSWORD", SECRET_KEY)]);
        command.envs(
            ["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"].map(|name| (name, "off")),
        );
        let minio =
            Self(command.stdout(Stdio::null()).spawn().expect("scripts/test installs minio"));
        wait_until("MinIO listens", || TcpStream::connect(address).is_ok());
        minio
    }
}

impl Drop for Minio {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

fn studio_over(address: SocketAddr) -> Studio {
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    let arguments = ["--s3-bucket", "footage", "--s3-endpoint", &format!("http://{address}")];
    spec.store_arguments = arguments.map(str::to_owned).into();
    let keys = [("AWS_ACCESS_KEY_ID", ACCESS_KEY), ("AWS_SECRET_ACCESS_KEY", SECRET_KEY)];
    spec.environment = keys.map(|(name, key)| (name.to_owned(), key.to_owned())).into();
    Studio::up(&spec)
}

#[test]
fn saves_reach_the_bucket_and_outlive_the_author_the_store_and_an_s3_outage() {
    let folder = tempfile::tempdir().unwrap();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let minio = Minio::start(folder.path(), address);
    let studio = studio_over(address);
    let (author, reader) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let (reel, notes) = (random_bytes(1, 40 * MIB), random_bytes(2, 30 * KIB));
    author.write("show/reel.mov", &reel);
    author.rushes(&["sync", ".", "--archived"]);

    drop(minio);
    author.write("show/notes.txt", &notes);
    author.rushes_fails(&["sync", ".", "--timeout", "2s"]);
    let _minio = Minio::start(folder.path(), address);
    author.rushes(&["sync", ".", "--archived"]);

    studio.wipe(&["soho-1", "store-1"]).unwrap();
    studio.start(&["store-1"]).unwrap();
    reader.sync();
    let read = |name| wait_for("the new store is found", || std::fs::read(reader.path(name)).ok());
    assert!(read("show/reel.mov") == reel);
    assert!(read("show/notes.txt") == notes);
}
