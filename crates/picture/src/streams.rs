//! Numbers of any length, and streams of bytes that are each stored as they are or by Zstandard.

use std::borrow::Cow;
use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, ParamSwitch};

#[derive(Clone, Copy)]
pub(crate) enum Coding {
    None,
    /// For noise, where a search for repeats finds only accidents that cost time and size.
    Huffman,
    Repeats,
}

thread_local! {
    // Making a context costs more than coding a short stream.
    static HUFFMAN: RefCell<Compressor<'static>> = RefCell::new(huffman());
    static REPEATS: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(1).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The fastest level looks for a repeat at almost no place, and leaves all the rest to Huffman.
fn huffman() -> Compressor<'static> {
    let mut compressor =
        Compressor::new(zstd::zstd_safe::min_c_level()).expect("the level is valid");
    let literals = CParameter::LiteralCompressionMode(ParamSwitch::Enable);
    compressor.set_parameter(literals).expect("the parameter is valid");
    compressor
}

pub(crate) fn put_number(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub(crate) fn put_stream(out: &mut Vec<u8>, bytes: &[u8], coding: Coding) {
    let compress = |compressor: &mut Compressor| compressor.compress(bytes).ok();
    let frame = match coding {
        Coding::None => None,
        Coding::Huffman => HUFFMAN.with_borrow_mut(compress),
        Coding::Repeats => REPEATS.with_borrow_mut(compress),
    };
    let stored = frame.as_deref().filter(|frame| frame.len() < bytes.len()).unwrap_or(bytes);
    put_number(out, bytes.len());
    put_number(out, stored.len());
    out.extend(stored);
}

pub(crate) struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    pub fn bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        self.0.split_off(..count)
    }

    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.bytes(N)?.try_into().ok()
    }

    /// A number of four bytes at most, refused if it is over `max`.
    pub fn number(&mut self, max: usize) -> Option<usize> {
        let length = self.0.iter().take(4).position(|&byte| byte < 0x80)? + 1;
        let bytes = self.bytes(length)?.iter();
        Some(bytes.rfold(0, |number, &byte| number << 7 | usize::from(byte & 0x7f)))
            .filter(|&number| number <= max)
    }

    /// A stream, whose length is taken from `allowance` before anything is allocated.
    pub fn stream(&mut self, allowance: &mut usize) -> Option<Cow<'a, [u8]>> {
        let length = self.number(*allowance)?;
        *allowance -= length;
        let stored = self.number(length).and_then(|stored| self.bytes(stored))?;
        if stored.len() == length {
            return Some(stored.into());
        }
        let mut bytes = Vec::with_capacity(length);
        let decompress =
            |context: &mut Decompressor| context.decompress_to_buffer(stored, &mut bytes);
        (DECOMPRESSOR.with_borrow_mut(decompress).ok()? == length).then_some(bytes.into())
    }
}
