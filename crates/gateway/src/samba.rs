//! A Samba of the gateway's own. It shares nothing with the machine's `/etc/samba`.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

use crate::person::{Home, Name, Person};
use crate::service::Service;
use crate::tool;

/// It ends in the drive's share, which the gateway's settings continue.
const SHIPPED_SETTINGS: &str = include_str!("../../../packaging/smb.conf");
const RUNTIME_FOLDER: &str = ".samba";

pub(crate) struct Samba {
    /// For its settings and passwords.
    folder: PathBuf,
}

impl Samba {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder }
    }

    fn settings_file(&self) -> PathBuf {
        self.folder.join("smb.conf")
    }

    fn tool(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.arg("--configfile").arg(self.settings_file());
        command
    }

    pub async fn configure(&self, homes: &Path, listen: SocketAddr) -> Result<Service> {
        let runtime = homes.join(RUNTIME_FOLDER);
        fs::create_dir_all(&runtime)?;
        fs::set_permissions(runtime, fs::Permissions::from_mode(0o755))?;
        let (folder, homes) = (as_setting(&self.folder)?, as_setting(homes)?);
        let (drive, news, port) = (Home::DRIVE, Home::NEWS, listen.port());
        let interfaces = match listen.ip() {
            ip if ip.is_unspecified() => String::new(),
            // Without a mask, Samba takes only an address that an interface lists. Any will do.
            ip => format!("bind interfaces only = yes\n    interfaces = {ip}/8"),
        };
        let settings = format!(
            "# `rushes gateway run` writes this file. Put your own settings in local.conf.
{SHIPPED_SETTINGS}
    path = {homes}/%u/{drive}
    valid users =
    # A file has one id on every mount, so share modes hold between people.
    vfs objects = catia fruit streams_xattr acl_xattr fileid
    fileid:algorithm = fsname
    include = {folder}/mount-of-%U.conf

[news]
    copy = rushes
    path = {homes}/%u/{news}
    read only = yes

[global]
    smb ports = {port}
    {interfaces}
    disable netbios = yes
    multicast dns register = no
    username map = {folder}/logins
    private dir = {folder}
    state directory = {folder}
    # Samba looks here as each person. If it cannot, it takes others' share modes for leftovers.
    lock directory = {homes}/{RUNTIME_FOLDER}
    cache directory = {homes}/{RUNTIME_FOLDER}
    pid directory = {homes}/{RUNTIME_FOLDER}
    ncalrpc dir = {homes}/{RUNTIME_FOLDER}/rpc
    log file = {folder}/log
    include = {folder}/local.conf
"
        );
        update(&self.settings_file(), &settings)?;
        tool::run(Command::new("testparm").arg("-s").arg(self.settings_file()), "").await?;
        drop(std::net::TcpListener::bind(listen).with_context(|| {
            format!("cannot listen on {listen}; if another Samba runs here, stop that")
        })?);
        let mut smbd = Service::new("Samba", "smbd");
        smbd.command.args(["--foreground", "--no-process-group", "--debug-stdout", "--configfile"]);
        smbd.command.arg(self.settings_file());
        Ok(smbd)
    }

    /// Otherwise their sessions look at every mount of the machine, and wait for any that hangs.
    pub fn name_mount(&self, name: &Name, drive: &Path) -> Result<()> {
        let setting = format!("fileid:mntdir allow = \"{}\"\n", as_setting(drive)?);
        update(&self.folder.join(format!("mount-of-{name}.conf")), &setting)
    }

    /// Samba reads them at each login.
    pub fn set_logins(&self, people: &[Person]) -> Result<()> {
        let line = |it: &Person| format!("!{} = {}\n", it.name.account(), it.name);
        update(&self.folder.join("logins"), &String::from_iter(people.iter().map(line)))
    }

    pub async fn set_password(&self, name: &Name, password: &str) -> Result<()> {
        let mut smbpasswd = Command::new("smbpasswd");
        smbpasswd.arg("-c").arg(self.settings_file()).args(["-s", "-a", &name.account()]);
        tool::run(&mut smbpasswd, &format!("{password}\n{password}\n")).await.map(drop)
    }

    pub async fn forget_password(&self, name: &Name) -> Result<()> {
        let account = name.account();
        let known = tool::run(self.tool("pdbedit").arg("--list"), "").await?;
        if known.lines().any(|line| line.split(':').next() == Some(&account)) {
            tool::run(self.tool("pdbedit").args(["--delete", "--user", &account]), "").await?;
        }
        Ok(())
    }

    /// Clients connect again by themselves, if they still may.
    pub async fn end_sessions(&self, name: &Name) -> Result<()> {
        let Some(user) = name.user() else { return Ok(()) };
        let uid = user.uid.to_string();
        let table =
            tool::run(self.tool("smbstatus").args(["--processes", "--numeric"]), "").await?;
        for row in table.lines().map(|line| Vec::from_iter(line.split_whitespace())) {
            if let [process, whose, ..] = row[..]
                && whose == uid
            {
                tool::run(self.tool("smbcontrol").args([process, "shutdown"]), "").await.ok();
            }
        }
        Ok(())
    }
}

/// Replaces it in one step, and only if it differs, so that a start needs no room on the disk.
fn update(file: &Path, text: &str) -> Result<()> {
    if !fs::read(file).is_ok_and(|it| it == text.as_bytes()) {
        let draft = file.with_added_extension("new");
        fs::write(&draft, text)?;
        fs::rename(draft, file)?;
    }
    Ok(())
}

/// Samba's settings have no way to quote.
fn as_setting(path: &Path) -> Result<&str> {
    let text = path.to_str().unwrap_or("%");
    ensure!(
        !text.contains(|c: char| c.is_control() || "%\\\"".contains(c)) && !text.contains("  "),
        "Samba cannot be given the path {path:?}; choose a plainer one"
    );
    Ok(text)
}
