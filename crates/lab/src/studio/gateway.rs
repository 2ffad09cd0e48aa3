//! One of the lab's machines as an SMB gateway.
//!
//! Its Unix accounts are in the lab's folder, by way of `useradd --prefix` and nss_wrapper, so this
//! machine gains none.

use std::fs::{self, File, Permissions};
use std::net::{SocketAddrV4, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;

use super::process::{self, Process};
use super::{Lab, Node, network};
use crate::parallel::retry;

const SMB_PORT: u16 = 7445;
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Gateway {
    lab: Lab,
    pub node: Node,
    pub address: SocketAddrV4,
    /// Clients run here.
    pub scratch: PathBuf,
    pid: u32,
}

impl Lab {
    /// Stops a workstation, and runs a gateway from its data folder. It ends with the lab.
    pub fn make_gateway(&self, name: &str, flags: &[&str]) -> Result<Gateway> {
        self.stop(&[name])?;
        let (node, scratch) = (self.node(name)?, self.dir.join("gateway"));
        for part in ["etc", "bin", "mounts"] {
            fs::create_dir_all(scratch.join(part))?;
        }
        fs::set_permissions(&self.dir, Permissions::from_mode(0o755))?;
        for file in ["etc/passwd", "etc/group", "etc/login.defs"] {
            fs::copy(Path::new("/").join(file), scratch.join(file))?;
        }
        for tool in ["useradd", "userdel"] {
            let path = scratch.join("bin").join(tool);
            fs::write(
                &path,
                format!("#!/bin/sh\nexec /usr/sbin/{tool} --prefix {scratch:?} \"$@\"\n"),
            )?;
            fs::set_permissions(path, Permissions::from_mode(0o755))?;
        }
        let address = SocketAddrV4::new(*node.address.ip(), SMB_PORT);
        let mut gateway = Gateway { lab: Lab::open(&self.dir)?, node, address, scratch, pid: 0 };
        gateway.start(flags).map(|()| gateway)
    }

    pub(super) fn gateway_mounts(&self) -> impl Iterator<Item = PathBuf> {
        let homes = fs::read_dir(self.dir.join("gateway/mounts")).into_iter().flatten().flatten();
        homes.map(|home| home.path().join("drive"))
    }
}

impl Gateway {
    pub const PASSWORD: &str = "only in this lab";

    pub fn start(&mut self, flags: &[&str]) -> Result<()> {
        let mut run = self.command(&["run", "--listen", &self.address.to_string(), "--mounts"])?;
        run.arg(self.scratch.join("mounts")).args(flags);
        run.stdout(
            File::options().create(true).append(true).open(self.lab.logs().join("smbd.log"))?,
        );
        self.pid = self.lab.spawn_on(&self.node, &mut run, "gateway")?.id();
        let connect = || Ok(TcpStream::connect(self.address).map(drop)?);
        self.lab.inside(&self.node.name, || retry(PATIENCE, connect)).context("Samba did not start")
    }

    /// Returns once every process of its own has ended too.
    pub fn end(&self, signal: Signal) -> Result<()> {
        let open = |pid| Process::logging_to(pid, &self.lab.logs());
        let all = Vec::from_iter(self.processes().into_iter().filter_map(open));
        all.first().context("the gateway is not running")?.signal(signal)?;
        all.iter().try_for_each(|it| it.wait(PATIENCE).map(drop))
    }

    /// The gateway's first, and then its descendants.
    pub fn processes(&self) -> Vec<u32> {
        fn family(pid: u32) -> Vec<u32> {
            let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"));
            let children =
                children.iter().flat_map(|it| it.split_whitespace().flat_map(str::parse));
            [pid].into_iter().chain(children.flat_map(family)).collect()
        }
        family(self.pid)
    }

    fn command(&self, arguments: &[&str]) -> Result<Command> {
        let mut command = Command::new(self.lab.state()?.binary);
        command.args(["gateway", "--data"]).arg(&self.node.data).args(arguments);
        let path = format!("{}/bin:{}:/usr/sbin", self.scratch.display(), std::env::var("PATH")?);
        command.env("PATH", path).env("LD_PRELOAD", "libnss_wrapper.so");
        command.env("NSS_WRAPPER_PASSWD", self.scratch.join("etc/passwd"));
        command.env("NSS_WRAPPER_GROUP", self.scratch.join("etc/group"));
        Ok(command)
    }

    /// Runs `rushes gateway ARGUMENTS`, and returns what it printed.
    pub fn run(&self, arguments: &[&str], input: &str) -> Result<String> {
        let run = || process::run(&mut self.command(arguments)?, input, &self.lab.logs(), PATIENCE);
        network::inside(self.node.netns.as_deref(), run)
    }

    /// `rights` are flags of `rushes invite`.
    pub fn add(&self, name: &str, rights: &[&str]) -> Result<()> {
        let office = self.node.office.as_deref().context("a gateway needs an office")?;
        let invite = [&["invite", "--user", name, "--office", office], rights].concat();
        let token = self.lab.administer(&invite)?;
        self.run(&["add", name, &token, "--password-from-stdin"], Self::PASSWORD).map(drop)
    }

    pub fn mount(&self, person: &str) -> PathBuf {
        self.scratch.join(format!("mounts/rushes-{person}/drive"))
    }

    /// `smbclient` or `smbtorture`, logged in to a share.
    pub fn client(&self, program: &str, person: &str, share: &str) -> Command {
        let mut client = Command::new(program);
        client.arg(format!("//{}/{share}", self.address.ip())).current_dir(&self.scratch);
        client.args(["--configfile=/dev/null", "-p", &SMB_PORT.to_string()]);
        client.arg(format!("--user={person}%{}", Self::PASSWORD));
        client
    }

    /// Runs `smbclient`'s commands, and fails if any does.
    pub fn ask(&self, person: &str, share: &str, commands: &str) -> Result<String> {
        let mut client = self.client("smbclient", person, share);
        client.args(["--timeout", &PATIENCE.as_secs().to_string(), "-c", commands]);
        let output = self.lab.inside(&self.node.name, || Ok(client.output()?))?;
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        anyhow::ensure!(
            output.status.success() && !said.contains("NT_STATUS"),
            "{commands}: {said}"
        );
        Ok(said)
    }
}
