/* Lets the kernel map the constant part of the image heap in huge pages. */
SECTIONS {
  .svm_heap ALIGN(0x200000) : { *(.svm_heap) }
} INSERT AFTER .data;
