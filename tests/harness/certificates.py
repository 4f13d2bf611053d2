"""Creates TLS certificates."""

from pathlib import Path

from harness.programs import run_program


def create_certificate(
    directory: Path, name: str, subject_name: str = "IP:127.0.0.1"
) -> dict[str, Path]:
    """Returns the settings for a self-signed certificate, which is its own authority."""
    certificate_path, key_path = directory / f"{name}.crt", directory / f"{name}.key"
    request = f"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN={name}"
    output = [
        "-addext",
        f"subjectAltName={subject_name}",
        "-out",
        certificate_path,
        "-keyout",
        key_path,
    ]
    run_program(Path("/usr/bin/openssl"), *request.split(), *output)
    return {
        "tls-cert-file": certificate_path,
        "tls-key-file": key_path,
        "tls-ca-cert-file": certificate_path,
    }
