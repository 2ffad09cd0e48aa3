"""A client that makes single SMB requests. A test's steps follow it."""
import struct, subprocess, sys, uuid
from smbprotocol import connection, exceptions, open as files, session, tree

port, password, rushes, here, there = sys.argv[1:]
ANN, BOB = 'daemon', 'bin'
READ, WRITE, DELETE = 0x120089, 0x12019f, 0x10080
OPEN, CREATE, OVERWRITE = 1, 2, 5

def sync():
    for mount in here, there, here:
        subprocess.run([rushes, 'sync', mount], check=True, capture_output=True)

def colleague(script):
    sync()
    subprocess.run(script, shell=True, check=True, cwd=there + '/p')
    sync()

class Client:
    def __init__(self, user, guid=None):
        self.user, self.guid = user, guid or uuid.uuid4()
        self.link = connection.Connection(self.guid, '127.0.0.1', int(port))
        self.link.connect()
        self.session = session.Session(self.link, user, password, auth_protocol='ntlm')
        self.session.connect()
        self.share = tree.TreeConnect(self.session, r'\\127.0.0.1\rushes')
        self.share.connect()

    def drop(self):
        self.link.disconnect(close=False)

    def open(self, name, access=READ, how=OPEN, options=0, share=7):
        file = files.Open(self.share, 'p\\' + name)
        file.create(2, access, 0x80, share, how, options)
        return file

    def get(self, name, most=1 << 16):
        file = self.open(name)
        data = file.read(0, min(most, file.end_of_file)) if file.end_of_file else b''
        file.close()
        return data

    def put(self, name, data):
        file = self.open(name, WRITE, OVERWRITE)
        try:
            file.write(data)
        finally:
            file.close()

    def delete(self, name):
        self.open(name, DELETE, options=0x1000).close()

    def set_info(self, file, kind, data):
        asked = files.SMB2SetInfoRequest()
        asked['info_type'], asked['file_info_class'] = 1, kind
        asked['file_id'], asked['buffer'] = file.file_id, data
        self.ask(asked)

    def set_size(self, file, size):
        self.set_info(file, 20, struct.pack('<q', size))

    def rename(self, name, to):
        file, to = self.open(name, DELETE), ('p\\' + to).encode('utf-16-le')
        try:
            self.set_info(file, 10, struct.pack('<16xI', len(to)) + to + bytes(4))
        finally:
            file.close()

    def size(self, file):
        asked = files.SMB2QueryInfoRequest()
        asked['info_type'], asked['file_info_class'] = 1, 5
        asked['file_id'], asked['output_buffer_length'] = file.file_id, 24
        return struct.unpack_from('<q', self.ask(asked)['data'].get_value(), 16)[0]

    def ask(self, asked):
        return self.link.receive(self.link.send(asked, self.session.session_id, self.share.tree_connect_id))
