"""Writes the directory that every machine of a slice gets: programs, configurations and these scripts."""

import ipaddress
import json
import shutil
import subprocess
from pathlib import Path

from systems import PEERS

SCRIPTS = Path(__file__).resolve().parent
ZONE_COUNT = 3


def run_program(*command):
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout


def copy_image(checkout, target):
    """Omits the AOT cache, which is valid only where it was created."""
    image = checkout
    if (checkout / "pom.xml").exists():
        run_program(checkout.resolve() / "rejoindb", "--version")
        image = checkout / ".build/current"
    shutil.copytree(image, target, ignore=shutil.ignore_patterns("cache"))


def copy_drivers(checkout, bundle):
    run_program("bash", "-c", '. "$0"; build_drivers', checkout / "benchmarks/common.sh")
    (bundle / "drivers").mkdir()
    build_directory = checkout / "benchmarks/drivers/target"
    for jar in [*build_directory.glob("*.jar"), *build_directory.glob("lib/*.jar")]:
        if not (bundle / "tool/lib" / jar.name).exists():
            shutil.copy(jar, bundle / "drivers")


def format_alternative_name(host):
    try:
        return f"IP:{ipaddress.ip_address(host)}"
    except ValueError:
        return f"DNS:{host}"


def create_certificate(directory, hosts):
    """Creates one self-signed certificate for all hosts."""
    directory.mkdir(mode=0o700)
    certificate, key = directory / "tls.crt", directory / "tls.key"
    run_program("openssl", "genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256", "-out", key)
    names = "subjectAltName=" + ",".join(map(format_alternative_name, hosts))
    run_program("openssl", "req", "-x509", "-key", key, "-subj", "/CN=slice", "-addext", names, "-out", certificate)
    shutil.copy(certificate, directory / "ca.crt")
    (directory / "tls.pem").write_text(certificate.read_text() + key.read_text())


def prepare_bundle(options):
    bundle, checkout = options.bundle.resolve(), SCRIPTS.parents[1]
    hosts = options.servers + options.generators
    if len(set(hosts)) < len(hosts):
        raise SystemExit("--servers and --generators must name each host once")
    builds = dict(options.builds or [("rejoindb", checkout)])
    bundle.mkdir(parents=True)
    shutil.copytree(SCRIPTS, bundle / "site", ignore=shutil.ignore_patterns("__pycache__"))
    copy_image(checkout, bundle / "tool")
    if not options.no_peers:
        copy_drivers(checkout, bundle)
    for name, source in builds.items():
        copy_image(source, bundle / "builds" / name)
    create_certificate(bundle / "tls", options.servers)

    machine_file = bundle / "machines"
    machine_file.write_text("".join(f"{host} zone-{index % ZONE_COUNT}\n" for index, host in enumerate(options.servers)))
    addresses = None
    for name in [*builds, *([] if options.no_peers else PEERS)]:
        directory = bundle / "configs" / name
        layout = ["--groups", options.groups, "--group-size", options.group_size, "--witnesses", options.witnesses]
        run_program(get_launcher(bundle, name), "config", "create", "--directory", directory, "--name", "orders", *layout)
        config_file = directory / "cluster.toml"
        config_file.write_text(config_file.read_text().replace("[tls]\n", "[tls]\nenabled = false\n"))
        placement = ["--config", directory / "cluster.toml", "--machines", machine_file]
        placement += ["--base-port", options.base_port + 1]
        addresses = addresses or run_program(bundle / "tool/rejoindb", "placement", *placement)
        (directory / "addresses").write_text(addresses)
    fields = ["servers", "generators", "groups", "group_size", "base_port"]
    (bundle / "slice.json").write_text(json.dumps({field: getattr(options, field) for field in fields}))


def get_launcher(bundle, system):
    return bundle / ("tool" if system in PEERS else f"builds/{system}") / "rejoindb"


def install_bundle(options):
    for build in (options.bundle / "builds").iterdir():
        run_program(build / "rejoindb", "create-aot-cache")
