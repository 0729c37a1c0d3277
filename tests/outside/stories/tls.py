"""A cell with `tls` serves its proxies, and nobody who lacks a certificate."""

import asyncio
import contextlib
import json
import ssl
import subprocess

from loopback import replace
from stories.disks import cut_log, strike

PORTS = 2379, 2380, 2381


def certify(fleet):
    """One authority, and one certificate for every host. Gives the line for their files."""

    def issue(name, *more):
        command = ["openssl", "req", "-x509", "-nodes", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-subj", f"/CN={name}"]
        subprocess.run([*command, "-keyout", f"{name}.key", "-out", f"{name}.pem", *more], cwd=fleet.folder, check=True, capture_output=True)

    names = ",".join(f"IP:{address}" for address in ["127.0.0.1", *(address for address, _ in fleet.hosts.values())])
    issue("ca")
    issue("host", "-CA", "ca.pem", "-CAkey", "ca.key", "-addext", f"subjectAltName={names}", "-addext", "basicConstraints=CA:false")
    ca, cert, key = (json.dumps(str(fleet.folder.resolve() / file)) for file in ("ca.pem", "host.pem", "host.key"))
    return f"tls = {{ ca = {ca}, cert = {cert}, key = {key} }}"


async def ask(host, port, context):
    with contextlib.suppress(OSError):
        reader, writer = await asyncio.open_connection(host, port, ssl=context)
        with contextlib.closing(writer):
            writer.write(b"GET /version HTTP/1.0\r\n\r\n" * (port != 2381))
            return await asyncio.wait_for(reader.read(4096), 1)


async def store_with_tls(testbed):
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        line = certify(fleet)
        for file in map(fleet.configuration, fleet.hosts):
            replace(file, file.read_text().replace("\nendpoints", f"\n{line}\nendpoints").replace("\ndata_dir", f"\n{line}\ndata_dir"))
        stranger, fleet.tls = (ssl.create_default_context(cafile=fleet.folder / "ca.pem") for _ in range(2))
        fleet.tls.load_cert_chain(fleet.folder / "host.pem", fleet.folder / "host.key")
        await fleet.start_all()
        for port in PORTS:
            answers = [await ask(fleet.hosts[fleet.stores[0]][0], port, context) or b"" for context in (None, stranger, fleet.tls)]
            told = [b'{"' in answer for answer in answers]
            testbed.verdicts.expect("P71: a store with `tls` answers only those with a certificate", told == [False, False, True], f"{port}: {answers}")
        await strike(testbed, fleet, loadgen, cut_log, together=False)
