# Readiness by proof
