//! `rushes lab fleet`: a studio's whole morning, on separate machines.
//!
//! Each machine follows a schedule that comes from the seed and an agreed start, and then prints a
//! [`record`]. Nothing directs them meanwhile. [`sum`] makes the figures from all the records.

mod bucket;
mod copies;
mod desk;
mod desks;
mod floor;
mod gauges;
mod record;
mod reel;
mod saves;
mod sum;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;

use self::record::Record;
use crate::pictures;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Decode stills into one file, so that writers need neither ffmpeg nor oiiotool
    Stills {
        file: PathBuf,
        #[arg(long, required = true, value_name = "PATH")]
        pictures: Vec<PathBuf>,
    },
    /// Keep a part of the bucket in a folder. Anyone who can connect may read and write it
    Disk {
        folder: PathBuf,
        #[arg(long, value_name = "IP:PORT")]
        listen: SocketAddr,
    },
    /// Answer a store's S3 requests from those parts
    Bucket {
        #[arg(long, value_name = "IP:PORT")]
        listen: SocketAddr,
        /// Each `fleet disk`, always in the same order
        #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT")]
        disks: Vec<String>,
    },
    /// Make a share of the sequence and write it into a drive
    Write(reel::Write),
    /// Send a plain stream to whoever connects
    Stream {
        #[arg(long, value_name = "IP:PORT")]
        listen: SocketAddr,
    },
    /// Time such a stream, for the floor
    Floor(floor::Arguments),
    /// Record what a hub replica or a store, and its machine, are doing
    Watch(gauges::Arguments),
    /// Run this machine's workstations through the morning
    Desks(desks::Arguments),
    /// Read back every save, in a drive that made none of them
    Check { folder: PathBuf },
    /// Make the figures from every machine's record, on standard input
    Sum {
        #[arg(long)]
        json: bool,
    },
}

pub fn run(command: Command) -> Result<()> {
    let record = match command {
        Command::Stills { file, pictures } => return pictures::save_stills(&pictures, &file),
        Command::Disk { folder, listen } => return bucket::serve_disk(folder, listen),
        Command::Bucket { listen, disks } => return bucket::serve(listen, disks),
        Command::Stream { listen } => return floor::serve(listen),
        Command::Sum { json } => return sum::run(json),
        Command::Write(arguments) => Record::Written(reel::write(&arguments)?),
        Command::Floor(arguments) => Record::Floor(floor::measure(&arguments)?),
        Command::Watch(arguments) => Record::Server(gauges::watch(&arguments)?),
        Command::Desks(arguments) => Record::Machine(desks::run(&arguments)?),
        Command::Check { folder } => Record::RightSaves(saves::check(&folder)?),
    };
    println!("{}", serde_json::to_string(&record)?);
    Ok(())
}
